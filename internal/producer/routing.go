package producer

import (
	"cmp"
	"net"
	"time"
)

// Owner identifies a node. The zero value stands for no owner.
type Owner struct {
	Node     string
	Address  string
	Location string // It is empty if unknown.
}

// GetHost returns the location of o, or else the host of its address.
func (o *Owner) GetHost() string {
	host, _, _ := net.SplitHostPort(o.Address)
	return cmp.Or(o.Location, host, o.Address)
}

// Route is the assignment of a range. Owner is not nil, and changes only together with Epoch.
type Route struct {
	Owner *Owner
	Epoch uint64
}

// noAddress is the destination of the ranges that are suspended or have no owner.
const noAddress = ""

// Routing is an immutable snapshot of the destination of each range.
type Routing struct {
	version uint64 // It increases with each Routing of a Queue.
	routes  *RouteTable
	// suspendedUntil has the ranges that their owner has refused.
	suspendedUntil map[uint32]time.Time
}

func (r *Routing) resolveRange(rangeID uint32) (address string, epoch uint64) {
	if _, isSuspended := r.suspendedUntil[rangeID]; isSuspended {
		return noAddress, 0
	}
	route := r.routes.GetRoute(rangeID)
	return route.Owner.Address, route.Epoch
}

// hasOwner reports whether rangeID is a range whose route leads to address.
func (r *Routing) hasOwner(rangeID uint32, address string) bool {
	return rangeID < uint32(r.routes.CountRanges()) && r.routes.GetRoute(rangeID).Owner.Address == address
}

// isColumnCurrent reports whether s.columns[index] still has the destination of s.
func (r *Routing) isColumnCurrent(s *shard, index int) bool {
	address, epoch := r.resolveRange(s.getColumn(index).rangeID)
	return epoch == s.epochs[index] && address == s.address
}

func (r *Routing) isShardOutdated(s *shard) bool {
	for index := range s.columns {
		if !r.isColumnCurrent(s, index) {
			return true
		}
	}
	return false
}

// groupColumns returns one shard for each destination of columns, which are increasing indexes in layout.
func (r *Routing) groupColumns(layout *Layout, columns []int32) []*shard {
	var shards []*shard
	shardsByAddress := map[string]*shard{}
	for _, column := range columns {
		address, epoch := r.resolveRange(layout.columns[column].rangeID)
		destination := shardsByAddress[address]
		if destination == nil {
			destination = &shard{layout: layout, address: address}
			shardsByAddress[address] = destination
			shards = append(shards, destination)
		}
		destination.addColumn(column, epoch)
	}
	return shards
}
