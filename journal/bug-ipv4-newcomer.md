# An IPv4 newcomer learned only IPv6 addresses

- **Found by:** A report, reproduced with real nodes.
- **Symptom:** Two IPv4 nodes had no peer 40 s after they dialled a dual-stack seed that was full of IPv6 peers.
- **Cause:** The seed refused them, and suggested addresses regardless of their IP version.
- **Fix:** A node prefers its only unconfigured link of an IP version. Each address list has an address of the
  recipient's version, if the book has one. Both nodes then got the block within 6 s.
- **Cost:** Anybody with the missing IP version can take one inbound slot. If that peer accepts no links, later
  newcomers still need a low rank. Removing that limit needs two addresses for each node.
- **Test:** `IpVersionTest` in `peers_test`
