package ingest

import (
	"slices"
)

const (
	// A volume loses 1/volumeTicks at each load tick, so it is what a steady producer writes in that many ticks.
	volumeTicks = 16
	// A producer is lighter than one that has more than lighterFactor times its volume.
	lighterFactor = 4
)

// volumeTable measures how much each producer has recently written. When space runs out, a
// producer leaves the lighter ones their volume, so the heaviest stops first. The zero value is ready.
type volumeTable struct {
	producers map[uint64]*producerVolume
	// sortedBytes has the volumes at the last tick. totalBytes[i] is the sum of sortedBytes[:i+1].
	sortedBytes, totalBytes []int64
	// heaviestBytes includes producers that have disconnected, whose writes still use space.
	heaviestBytes int64
	// removedPortionCount is the highest portionCount of the removed producers.
	removedPortionCount uint64
}

// producerVolume outlives the producer's sessions, because a refusal ends those.
type producerVolume struct {
	sizeBytes    int64
	sessionCount int
	// portionCount is that of the Sequencer after the last portion of the producer, or higher.
	portionCount uint64
}

// addSession returns the volume of producer. The caller decrements its sessionCount when the session ends.
func (t *volumeTable) addSession(producer uint64) *producerVolume {
	if t.producers == nil {
		t.producers = map[uint64]*producerVolume{}
	}
	if t.producers[producer] == nil {
		t.producers[producer] = &producerVolume{portionCount: t.removedPortionCount}
	}
	t.producers[producer].sessionCount++
	return t.producers[producer]
}

// getReservedBytes returns the space that the producer of volume must leave free.
func (t *volumeTable) getReservedBytes(volume *producerVolume) int64 {
	lighterCount, _ := slices.BinarySearch(t.sortedBytes, volume.sizeBytes/lighterFactor)
	if lighterCount == 0 {
		return 0
	}
	return t.totalBytes[lighterCount-1]
}

// isLight reports whether the producer of volume is lighter than another one was at the last tick.
func (t *volumeTable) isLight(volume *producerVolume) bool {
	return volume.sizeBytes < t.heaviestBytes/lighterFactor
}

// decayVolumes runs at each load tick.
func (t *volumeTable) decayVolumes() {
	t.sortedBytes, t.totalBytes = t.sortedBytes[:0], t.totalBytes[:0]
	t.heaviestBytes = 0
	for producer, volume := range t.producers {
		volume.sizeBytes = volume.sizeBytes * (volumeTicks - 1) / volumeTicks
		t.heaviestBytes = max(t.heaviestBytes, volume.sizeBytes)
		if volume.sessionCount > 0 {
			t.sortedBytes = append(t.sortedBytes, volume.sizeBytes)
		} else if volume.sizeBytes == 0 {
			t.removedPortionCount = max(t.removedPortionCount, volume.portionCount)
			delete(t.producers, producer)
		}
	}
	slices.Sort(t.sortedBytes)
	var sum int64
	for _, sizeBytes := range t.sortedBytes {
		sum += sizeBytes
		t.totalBytes = append(t.totalBytes, sum)
	}
}
