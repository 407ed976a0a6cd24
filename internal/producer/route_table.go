package producer

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

const routesPerChunk = 32

// routeChunk has no pointers, so the garbage collector does not scan it.
type routeChunk struct {
	epochs       [routesPerChunk]uint64
	ownerIndexes [routesPerChunk]int32
}

// RouteTable is an immutable route for each range. Tables share their unchanged chunks, because
// a host that rejoins causes dozens of updates a second, each of a few ranges, in every client.
type RouteTable struct {
	rangeCount int
	chunks     []*routeChunk
	owners     []countedOwner // Including some that have no range any more.
}

type countedOwner struct {
	*Owner
	rangeCount int
}

// NewRouteTable copies routes, which has one element for each range.
func NewRouteTable(routes []Route) *RouteTable {
	t := &RouteTable{rangeCount: len(routes)}
	for part := range slices.Chunk(routes, routesPerChunk) {
		chunk := new(routeChunk)
		for offset, route := range part {
			ownerIndex := t.addOwner(route.Owner)
			t.owners[ownerIndex].rangeCount++
			chunk.epochs[offset], chunk.ownerIndexes[offset] = route.Epoch, int32(ownerIndex)
		}
		t.chunks = append(t.chunks, chunk)
	}
	return t
}

// NewUnassignedTable returns a table in which no range has an owner.
func NewUnassignedTable(rangeCount int) *RouteTable {
	return NewRouteTable(slices.Repeat([]Route{{Owner: &Owner{}}}, rangeCount))
}

// addOwner returns the index of the element of t.owners that equals owner. It reuses an element that has no range.
func (t *RouteTable) addOwner(owner *Owner) int {
	index := slices.IndexFunc(t.owners, func(known countedOwner) bool { return *known.Owner == *owner })
	if index >= 0 {
		return index
	}
	index = slices.IndexFunc(t.owners, func(known countedOwner) bool { return known.rangeCount == 0 })
	if index < 0 {
		index, t.owners = len(t.owners), append(t.owners, countedOwner{})
	}
	t.owners[index].Owner = owner
	return index
}

// CountRanges returns the number of routes.
func (t *RouteTable) CountRanges() int { return t.rangeCount }

// GetRoute returns the route of a range below CountRanges.
func (t *RouteTable) GetRoute(rangeID uint32) Route {
	chunk, offset := t.chunks[rangeID/routesPerChunk], rangeID%routesPerChunk
	return Route{t.owners[chunk.ownerIndexes[offset]].Owner, chunk.epochs[offset]}
}

// Merge returns a table with the newer routes of update, or t if it has none.
func (t *RouteTable) Merge(update *pb.RouteUpdate) (*RouteTable, error) {
	merged := t
	for _, owned := range update.Owners {
		ownerIndex := -1
		for position, rangeID := range owned.Ranges {
			if int(rangeID) >= t.rangeCount || position >= len(owned.Epochs) {
				return nil, series.Errorf(series.CodeUnavailable, "route update has an invalid entry for range %d", rangeID)
			}
			if owned.Epochs[position] <= merged.GetRoute(rangeID).Epoch {
				continue
			}
			if merged == t {
				merged = &RouteTable{t.rangeCount, slices.Clone(t.chunks), slices.Clone(t.owners)}
			}
			if ownerIndex < 0 {
				ownerIndex = merged.addOwner(&Owner{Node: owned.Node, Address: owned.Address, Location: owned.Location})
			}
			merged.setRoute(t, rangeID, ownerIndex, owned.Epochs[position])
		}
	}
	return merged, nil
}

// setRoute modifies t, but no chunk that it shares with base.
func (t *RouteTable) setRoute(base *RouteTable, rangeID uint32, ownerIndex int, epoch uint64) {
	chunkIndex := rangeID / routesPerChunk
	if t.chunks[chunkIndex] == base.chunks[chunkIndex] {
		t.chunks[chunkIndex] = new(*base.chunks[chunkIndex])
	}
	chunk, offset := t.chunks[chunkIndex], rangeID%routesPerChunk
	t.owners[chunk.ownerIndexes[offset]].rangeCount--
	t.owners[ownerIndex].rangeCount++
	chunk.epochs[offset], chunk.ownerIndexes[offset] = epoch, int32(ownerIndex)
}

// listChangedRanges returns the ranges that have another epoch in previous.
func (t *RouteTable) listChangedRanges(previous *RouteTable) (changed []uint32) {
	for chunkIndex, chunk := range t.chunks {
		if chunk == previous.chunks[chunkIndex] {
			continue
		}
		for offset, epoch := range chunk.epochs {
			if epoch != previous.chunks[chunkIndex].epochs[offset] {
				changed = append(changed, uint32(chunkIndex*routesPerChunk+offset))
			}
		}
	}
	return changed
}

// HasOwner reports whether a route leads to address.
func (t *RouteTable) HasOwner(address string) bool {
	return slices.ContainsFunc(t.owners, func(owner countedOwner) bool { return owner.rangeCount > 0 && owner.Address == address })
}

// ListOwners returns one owner for each address to which a route leads.
func (t *RouteTable) ListOwners() (owners []*Owner) {
	isListed := map[string]bool{noAddress: true}
	for _, owner := range t.owners {
		if owner.rangeCount > 0 && !isListed[owner.Address] {
			isListed[owner.Address] = true
			owners = append(owners, owner.Owner)
		}
	}
	return owners
}

// ListNodes is ListOwners for a route.Selector.
func (t *RouteTable) ListNodes() (nodes []route.Node) {
	for _, owner := range t.ListOwners() {
		nodes = append(nodes, route.Node{Address: owner.Address, Host: owner.GetHost()})
	}
	return nodes
}

func (t *RouteTable) hasSameOwners(other *RouteTable) bool {
	return slices.EqualFunc(t.owners, other.owners, func(a, b countedOwner) bool {
		return *a.Owner == *b.Owner && (a.rangeCount == 0) == (b.rangeCount == 0)
	})
}
