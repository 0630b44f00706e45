"""Records what real nodes confirm until they lose power, and checks them against that record."""
