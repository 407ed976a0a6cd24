package series

// ObjectStoreStatus describes one of several object stores.
type ObjectStoreStatus struct {
	// Site is the name in --object-store SITE=URL.
	Site string `json:"site"`
	// State is "synchronized" if it has all flushed data, "joining" while older data is copied to it, or "absent".
	State string `json:"state"`
	// CopiedRangeCount and CopiedBytes are the progress of a joining store, toward ClusterStatus.Ranges.Total.
	CopiedRangeCount int    `json:"copied_range_count"`
	CopiedBytes      uint64 `json:"copied_bytes"`
	// Reason explains why an absent store has left, or cannot join.
	Reason string `json:"reason,omitempty"`
}
