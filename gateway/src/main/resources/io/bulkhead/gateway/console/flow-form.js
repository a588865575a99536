import { getJson } from "./api.js";

const splitList = (text) => text.split(/[\s,|]+/).filter(Boolean);
const createIntegerInput = (min, max) => ({ type: "number", min, max, parse: (text) => (text ? Number(text) : undefined) });
const OPTIONAL_IP_INPUT = { parse: (text) => text || undefined, protocols: ["udp", "tcp", "icmp", "any", "number"] };

const listEndpoints = async () =>
  (await getJson("/v1/endpoints")).endpoints.map(({ id, domain, addresses }) => [id, `${domain}: ${addresses.join(", ")}`]);

/** All but the ID. */
export const FLOW_FIELDS = [
  { name: "source", label: "Source", required: true, placeholder: "endpoint", suggest: listEndpoints },
  { name: "destination", label: "Destination", required: true, placeholder: "endpoint, or a stream's receivers", suggest: listEndpoints },
  { name: "protocol", label: "Protocol", options: ["udp", "tcp", "icmp", "any", "number", "ethernet"] },
  { name: "protocol_number", label: "Protocol number", ...createIntegerInput(0, 255), required: true, protocols: ["number"] },
  { name: "port", label: "Port", ...createIntegerInput(1, 65535), required: true, protocols: ["udp", "tcp"] },
  { name: "ethernet.destination_mac", label: "Destination MAC", required: true, protocols: ["ethernet"] },
  { name: "ethernet.ether_type", label: "EtherType", value: "0x88b8", required: true, protocols: ["ethernet"] },
  { name: "ethernet.vlan_id", label: "VLAN", placeholder: "untagged", ...createIntegerInput(0, 4094), protocols: ["ethernet"] },
  { name: "ethernet.pcp", label: "Priority in the tag", ...createIntegerInput(0, 7), protocols: ["ethernet"] },
  { name: "bandwidth_kbps", label: "Bandwidth (kbit/s)", type: "number", min: 1, required: true, parse: Number },
  { name: "max_latency_us", label: "Max latency (µs)", type: "number", min: 1, required: true, parse: Number },
  { name: "description", label: "Description" },
  { name: "source_prefix", label: "Source prefix", placeholder: "all of the source", ...OPTIONAL_IP_INPUT },
  { name: "destination_prefix", label: "Destination prefix", placeholder: "all of the destination", ...OPTIONAL_IP_INPUT },
  { name: "group_ip", label: "Multicast group", ...OPTIONAL_IP_INPUT },
  { name: "allow_fragments", label: "Allow fragments", type: "checkbox", protocols: ["udp", "tcp"] },
  { name: "priority", label: "Priority", type: "number", min: 0, max: 7, value: 0, parse: Number },
  { name: "diversity", label: "Diversity", placeholder: "link, node, srlg, domain", parse: splitList },
  { name: "protection", label: "Protection", options: ["restoration", "one_plus_one"] },
  { name: "exclude_domains", label: "Excluded domains", parse: splitList },
  { name: "diversity_group", label: "Diversity group" },
  { name: "bidirectional", label: "Bidirectional", type: "checkbox" },
  { name: "pinned", label: "Pinned", type: "checkbox" },
  { name: "preemptible", label: "Preemptible", type: "checkbox" },
];

/** Returns the request for the values of a flow's form. */
export function createSpec({ protocol, protocol_number: protocolNumber, destination, ...values }) {
  const spec = protocol === "ethernet" ? { ethernet: {} } : { protocol: protocolNumber ?? protocol };
  for (const name of ["id", ...FLOW_FIELDS.map((field) => field.name)].filter((name) => values[name] !== undefined)) {
    const [field, member] = name.split(".");
    (member ? spec[field] : spec)[member ?? field] = values[name];
  }
  const destinations = splitList(destination);
  // A stream with one receiver in `destinations` would be replaced if that became its `destination`.
  const hasList = destinations.length > 1 || (values.hasDestinationList && Boolean(spec.ethernet ?? spec.group_ip));
  return { ...spec, ...(hasList ? { destinations } : { destination }) };
}

/** The inverse of `createSpec`. */
export function listFormValues({ revision, spec: { ethernet, protocol, destinations, ...spec } }) {
  const isNumbered = typeof protocol === "number";
  return {
    ...spec,
    ...Object.fromEntries(Object.entries(ethernet ?? {}).map(([member, value]) => [`ethernet.${member}`, value])),
    ...(isNumbered && { protocol_number: protocol }),
    protocol: ethernet ? "ethernet" : isNumbered ? "number" : protocol,
    destination: spec.destination ?? destinations.join(", "),
    hasDestinationList: Boolean(destinations),
    revision,
  };
}
