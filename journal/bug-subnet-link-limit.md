# Outbound links exceeded the limit of a subnet

- **Found by:** An independent test of networking.
- **Symptom:** A node that knew one public subnet kept 4 links to it, and 8 if those peers withheld
  data. The limit is 3.
- **Cause:** Only inbound links were checked against the limit. An outbound peer that failed its
  audit moved to an inbound slot, which permitted another dial of its subnet.
- **Fix:** A dialled peer of a full subnet replaces an inbound peer of that subnet, or gets no slot.
  Optional dials avoid full subnets. Never dialling them would let three inbound peers stop the node
  from choosing any peer there.
- **Cost:** A node in a network of one or two public subnets has one link fewer for each subnet.
- **Test:** `SubnetLimitTest`
