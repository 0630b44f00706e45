"""Records requests to node processes under faults, and checks them against the promises."""
