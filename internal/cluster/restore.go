package cluster

// RestoreNodeName is the node of the empty, sealed journal that owns every range after a restore.
const RestoreNodeName = "(restore)"
