# An OpenFlow authority for each domain

Open vSwitch checks only the chain. `OvsAuthorityIT` shows a switch with the files of version 0.2.0 accepting a carrier's key.

| Option | Verdict |
| --- | --- |
| An intermediate for each domain | The network's authority has a path length of 0, and HTTPS clients would accept what a domain issues. |
| The domain's authority certifies both ends | Every switch needs a new key, and there is a second revocation list to distribute. |
| It certifies only the replicas, for their existing keys | Chosen. The migration copies one public file to each replica and each switch. |

The second certificate has the serial number of the first, so the software switch still honours the network's revocation list.
Open vSwitch has no such list, so revoking a replica replaces the authority. At first `revoke-superseded` did not, which was [a bug](bugs/bug-superseded-certificates.md).

A bundle of both authorities during the migration proved unnecessary: open connections stay, and `OvsHostsIT` loses no packet.

## Wrong guesses

- That Open vSwitch would add a changed `ca.pem` to the old one until a restart. Version 3.1 replaces it.
- That the test could read the `unknown_ca` alert. In TLS 1.3 the JDK fails to decrypt it, so the test uses TLS 1.2.
