package ingest

// rememberedProducers is the least number of recently connected producers whose generation a Server keeps.
const rememberedProducers = 1 << 14

// generationTable has the newest generation of at most twice rememberedProducers. The zero value is empty.
//
// Forgetting a producer is safe. A client sends mutations only after the greeting, and never on a connection
// that it has replaced. A connection that is greeted after a newer one therefore carries none.
type generationTable struct {
	recent, older map[uint64]uint64
}

// advanceGeneration records generation, unless the table has the same or a newer one for producer.
func (t *generationTable) advanceGeneration(producer, generation uint64) (isNewest bool) {
	known, isKnown := t.recent[producer]
	if !isKnown {
		known, isKnown = t.older[producer]
	}
	if isKnown && known >= generation {
		return false
	}
	if t.recent == nil || len(t.recent) >= rememberedProducers {
		t.older, t.recent = t.recent, map[uint64]uint64{}
	}
	t.recent[producer] = generation
	return true
}
