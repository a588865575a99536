#!/usr/bin/env bash
# Builds network.json from Open vSwitch, with one network namespace per domain and per endpoint. Needs root.
#   ovs.sh up DEPLOYMENT
#   ovs.sh down DEPLOYMENT
# It leaves the machine's socket buffers alone. For bursts of more than about 100 frames, first set the sysctls of docs/switches.md.
set -euo pipefail
shopt -s inherit_errexit

usage="usage: ovs.sh up|down DEPLOYMENT"
deployment=$(realpath "${2:?$usage}")
run_directory=/run/bulkhead-example
domains=(west carrier east)
endpoints=(pmu pdc)
# The launcher of the archive or of the source tree.
root=$(realpath "$(dirname "$0")/../..")
PATH=$PATH:$root/bin:$root
# Holds every address that this script gives the machine or routes to a domain. hosts.txt names the same addresses.
control_prefix=192.0.2.0/28
control_address_pattern='192\.0\.2\.([0-9]|1[0-5])\b'

exit_with_error() {
    echo "ovs.sh: $1" >&2
    exit 1
}

# Prints each address, route, gateway, name server and connection of the machine that overlaps control_prefix.
list_address_conflicts() {
    ip -4 -oneline address show to "$control_prefix"
    ip -4 route show table all match "$control_prefix" | sed -E '/^([a-z]+ )?default /d; /^\s/d'
    ip -4 route show table all | sed -En "/\b$control_address_pattern/p"
    if [[ -e /etc/resolv.conf && -n $(ip -4 route show default) ]]; then
        sed -En "/^nameserver\s+$control_address_pattern/p" /etc/resolv.conf
    fi
    ss -4 --no-header --numeric --tcp state established dst "$control_prefix"
}

# Exits unless "up" can run to its end without taking anything from the machine.
check_preconditions() {
    local name file conflicts
    ((EUID == 0)) || exit_with_error "up needs root"
    for name in bulkhead ip ss tc ethtool ovs-appctl ovs-vsctl ovs-vswitchd ovsdb-server ovsdb-tool; do
        command -v "$name" >/dev/null || exit_with_error "$name is not installed"
    done
    for name in "${domains[@]}"; do
        for file in "$deployment/switches-$name"/{config.json,tls/{key,cert,ca}.pem}; do
            [[ -r $file ]] || exit_with_error "$file is missing; DEPLOYMENT is the --directory of 'bulkhead init'"
        done
    done
    for name in "${domains[@]}" "${endpoints[@]}"; do
        for file in "$run_directory" "/run/netns/bulkhead-$name"; do
            [[ ! -e $file ]] || exit_with_error "$file exists; run 'ovs.sh down' first"
        done
    done
    conflicts=$(list_address_conflicts)
    [[ -z $conflicts ]] || exit_with_error "nothing was changed, because this machine already uses $control_prefix:
$conflicts
Run the whole example in a network namespace of its own: 'unshare --net bash', then 'ip link set lo up'."
}

# Removes whatever part of the example exists.
remove_example() {
    local name
    for name in "${domains[@]}" "${endpoints[@]}"; do
        [[ -e /run/netns/bulkhead-$name ]] || continue
        ip netns pids "bulkhead-$name" | xargs --no-run-if-empty kill -KILL || true
        # The kernel would remove the machine's end of this link only some time after the namespace.
        ip -n "bulkhead-$name" link delete control 2>/dev/null || true
        ip netns delete "bulkhead-$name"
    done
    rm -rf "$run_directory"
}

configure_ovs() {
    local domain=$1
    shift
    ovs-vsctl --db="unix:$run_directory/$domain/db.sock" "$@"
}

# Arguments: domain, the controllers' address, the switches' address.
add_domain() {
    local domain=$1 tls=$deployment/switches-$1/tls
    ip netns add "bulkhead-$domain"
    ip link add "bh-$domain" up type veth peer name control netns "bulkhead-$domain"
    ip address add "$2/30" dev "bh-$domain"
    ip -n "bulkhead-$domain" address add "$3/30" dev control
    ip -n "bulkhead-$domain" link set control up

    export OVS_RUNDIR=$run_directory/$domain OVS_LOGDIR=$run_directory/$domain
    mkdir -p "$OVS_RUNDIR"
    ovsdb-tool create "$OVS_RUNDIR/conf.db"
    local options=(--detach --pidfile -vconsole:off -vsyslog:off --log-file)
    ip netns exec "bulkhead-$domain" ovsdb-server "$OVS_RUNDIR/conf.db" --remote=punix:db.sock "${options[@]}"
    ip netns exec "bulkhead-$domain" ovs-vswitchd "${options[@]}"
    ovs-appctl upcall/disable-megaflows >/dev/null
    configure_ovs "$domain" set-ssl "$tls/key.pem" "$tls/cert.pem" "$tls/ca.pem"
}

# Arguments: switch, datapath ID. A switch's name is its domain's, a dash and a number.
add_switch() {
    local domain=${1%-*} controller controllers
    mapfile -t controllers < <(grep -oE '[0-9.]+:[0-9]+' "$deployment/switches-$domain/config.json")
    configure_ovs "$domain" add-br "$1" -- set Bridge "$1" datapath_type=netdev fail_mode=secure protocols=OpenFlow13 \
        other_config:disable-in-band=true "other_config:datapath-id=$(printf %016x "$2")" \
        -- set-controller "$1" "${controllers[@]/#/ssl:}"
    for controller in $(configure_ovs "$domain" --bare --columns=controller list Bridge "$1"); do
        configure_ovs "$domain" set Controller "$controller" max_backoff=1000 controller_queue_size=512 inactivity_probe=15000
    done
}

# Arguments: switch, port, further settings of the interface.
add_port() {
    local switch=$1 port=$2 domain=${1%-*}
    shift 2
    # Open vSwitch drops merged frames, and the kernel must neither send nor receive on its ports.
    ip netns exec "bulkhead-$domain" bash -e -s "$switch.$port" <<'SCRIPT'
ethtool -K "$1" gro off lro off
[[ ! -d /proc/sys/net/ipv6 ]] || echo 1 >"/proc/sys/net/ipv6/conf/$1/disable_ipv6"
tc qdisc add dev "$1" clsact
tc filter add dev "$1" ingress bpf direct-action bytecode '1,6 0 0 2'
ip link set "$1" up
SCRIPT
    configure_ovs "$domain" add-port "$switch" "$switch.$port" -- set Interface "$switch.$port" ofport_request="$port" "$@"
}

# Arguments: switch, port. Adds the port with BFD and the queues of docs/switches.md, for the 1 Gbit/s of network.json. A veth pair has no framing.
add_link_port() {
    local device=$1.$2 kbps=1000000 queue address
    local burst=$((kbps / 8 + 1600))
    add_port "$1" "$2" bfd:enable=true bfd:min_rx=250 bfd:min_tx=250 \
        -- set Port "$device" qos=@qos -- --id=@qos create QoS type=linux-noop >/dev/null
    {
        echo "qdisc replace dev $device root handle 1: htb default 1"
        echo "class add dev $device parent 1: classid 1:1 htb rate ${kbps}kbit burst $burst cburst $burst quantum 1600"
        echo "qdisc add dev $device parent 1:1 handle 10: htb default 5"
        for queue in 0 1 2 3 4; do
            echo "class add dev $device parent 10: classid 10:$((queue + 1)) htb prio $queue rate 1tbit burst 1g cburst 1g quantum 1600"
            echo "qdisc add dev $device parent 10:$((queue + 1)) bfifo limit $((kbps * 5500 / 8))"
        done
        for queue in 1 2 3 4; do
            echo "filter add dev $device parent 10: protocol all prio 1 u32 match ether dst 06:42:48:00:01:0$queue flowid 10:$((queue + 1))"
        done
        for address in 00:23:20:00:00:01 06:42:48:00:00:01; do
            echo "filter add dev $device parent 10: protocol all prio 1 u32 match ether dst $address flowid 10:1"
        done
    } | ip netns exec "bulkhead-${1%-*}" tc -batch -
}

# Arguments: switch, port, MTU.
add_length_filter() {
    ip -n "bulkhead-${1%-*}" link set dev "$1.$2" xdpgeneric object "$run_directory/filter-$3.o" section xdp
}

# Arguments: switch, port, switch, port. The MTU leaves room for labels.
add_link() {
    ip link add "$1.$2" mtu 1600 netns "bulkhead-${1%-*}" type veth peer name "$3.$4" mtu 1600 netns "bulkhead-${3%-*}"
    add_link_port "$1" "$2"
    add_link_port "$3" "$4"
    if [[ ${1%-*} != "${3%-*}" ]]; then
        add_length_filter "$1" "$2" 1504
        add_length_filter "$3" "$4" 1504
    fi
}

# Arguments: endpoint, switch, port, IP address, MAC address.
add_endpoint() {
    ip netns add "bulkhead-$1"
    ip link add "$2.$3" netns "bulkhead-${2%-*}" type veth peer name eth0 address "$5" netns "bulkhead-$1"
    add_port "$2" "$3"
    add_length_filter "$2" "$3" 1500
    ip netns exec "bulkhead-${2%-*}" tc filter add dev "$2.$3" egress bpf direct-action object-file "$run_directory/filter-1500.o" section tc
    ip -n "bulkhead-$1" link set eth0 up
    ip -n "bulkhead-$1" address add "$4/32" dev eth0
    ip -n "bulkhead-$1" route add default via 169.254.1.1 dev eth0 onlink
    # The userspace datapath does not complete checksums.
    ip netns exec "bulkhead-$1" ethtool --offload eth0 tx off >/dev/null
}

case $1 in
up)
    check_preconditions
    trap 'remove_example; exit_with_error "up failed, and removed all that it had created"' EXIT
    add_domain west 192.0.2.1 192.0.2.2
    add_domain carrier 192.0.2.5 192.0.2.6
    add_domain east 192.0.2.9 192.0.2.10
    for mtu in 1500 1504; do
        bulkhead switch filter --mtu "$mtu" "$run_directory/filter-$mtu.o"
    done
    datapath_id=0
    for switch in {west,carrier,east}-{1,2}; do
        add_switch "$switch" $((++datapath_id))
    done
    for domain in "${domains[@]}"; do
        add_link "$domain-1" 1 "$domain-2" 1
    done
    for number in 1 2; do
        add_link "west-$number" 2 "carrier-$number" 2
        add_link "carrier-$number" 3 "east-$number" 2
    done
    add_endpoint pmu west-1 9 10.99.0.1 02:00:00:00:00:01
    add_endpoint pdc east-1 9 10.99.0.2 02:00:00:00:00:02
    trap - EXIT
    ;;
down)
    remove_example
    ;;
*)
    echo "$usage" >&2
    exit 2
    ;;
esac
