package devicehealth

import "github.com/phasordb/phasordb/series"

// The limits of the collectors of one actor, if it is the only one. All actors together stay below twice as much.
const (
	maxCollectorCount = 5_000
	maxDeviceCount    = 200_000
	maxNameBytes      = 16 << 20
)

// usage is the size of some collectors. A device counts once for each of its collectors.
type usage struct{ collectorCount, deviceCount, nameBytes int }

func (u usage) add(other usage, factor int) usage {
	return usage{u.collectorCount + factor*other.collectorCount, u.deviceCount + factor*other.deviceCount, u.nameBytes + factor*other.nameBytes}
}

func (u usage) exceeds(other usage) bool {
	return u.collectorCount > other.collectorCount || u.deviceCount > other.deviceCount || u.nameBytes > other.nameBytes
}

// quota lets an actor use at most as much as it leaves free, so that none can block the others. The zero value is empty.
type quota struct {
	total   usage
	byActor map[string]usage
}

// add adds c if factor is 1, and removes it if factor is -1.
func (q *quota) add(c *collector, factor int) {
	if q.byActor == nil {
		q.byActor = map[string]usage{}
	}
	q.total = q.total.add(c.usage, factor)
	if q.byActor[c.actor] = q.byActor[c.actor].add(c.usage, factor); q.byActor[c.actor].collectorCount == 0 {
		delete(q.byActor, c.actor)
	}
}

func (q *quota) checkShare(actor string) error {
	own, free := q.byActor[actor], usage{}.add(usage{maxCollectorCount, maxDeviceCount, maxNameBytes}, 2).add(q.total, -1)
	if !own.exceeds(free) {
		return nil
	}
	twice := own.add(free, 1)
	return series.Errorf(series.CodeTooLarge, "the report exceeds its token's limit of %d collectors, %d devices or %d bytes of their names: "+
		"remove retired collectors with 'phasordb devices --forget'", twice.collectorCount/2, twice.deviceCount/2, twice.nameBytes/2)
}
