package series

// RestrictionStandby marks a node whose site is far from a majority of its journal group. It receives ranges only when they are needed.
const RestrictionStandby Restriction = "standby"
