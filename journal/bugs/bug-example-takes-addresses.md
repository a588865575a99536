# The example took over an address of its machine

- **Found by** a model-made tester, on a machine whose gateway was 192.0.2.1.
- **Symptom:** `examples/three-domains/ovs.sh up` assigned that address to a new interface, which took the machine off the network.
- **Cause:** the script assigned fixed addresses without a check. It also stopped at its first error and left what it had created, which `down`
  could not remove, since `down` stopped at the first missing namespace.
- **Fix:** `up` first checks its tools and files, and that no address, route (of any table), gateway, name server or open connection of the
  machine is in 192.0.2.0/28. A later failure removes all that it created. `down` removes whatever part exists.
- **Rejected:** choosing free addresses, because `bulkhead init` has already written those of `hosts.txt` into the configurations.
- **Cost:** a machine that uses the range must run the example in a network namespace, as the error says.
- **Test:** `ExampleScriptIT`, in namespaces of its own. All 7 cases fail with the old script.
