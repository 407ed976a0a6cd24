package span

import (
	"math/rand/v2"
	"testing"
)

func TestSetAgreesWithAMap(t *testing.T) {
	const limit = 60
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var set Set
		expected := map[uint64]bool{}
		for range random.IntN(15) {
			first := 1 + random.Uint64N(limit-10)
			added := Span{first, first + random.Uint64N(6)}
			set.Add(added)
			for sequence := added.First; sequence <= added.Last; sequence++ {
				expected[sequence] = true
			}
		}
		if actual := set.Count(); actual != uint64(len(expected)) {
			t.Fatalf("%v has Count=%d, expected %d", set, actual, len(expected))
		}
		for index := 1; index < len(set); index++ {
			if set[index].First <= set[index-1].Last+1 {
				t.Fatalf("%v has spans that overlap or touch", set)
			}
		}
		last := random.Uint64N(limit)
		complement := set.Complement(last)
		for sequence := range uint64(limit) {
			if set.Contains(sequence) != expected[sequence] ||
				complement.Contains(sequence) != (!expected[sequence] && sequence >= 1 && sequence <= last) {
				t.Fatalf("%v and Complement(%d)=%v are wrong at sequence=%d", set, last, complement, sequence)
			}
		}
	}
}

func TestSpansOverlapOnlyIfTheyShareASequenceNumber(t *testing.T) {
	for other, expected := range map[Span]bool{{1, 2}: false, {1, 3}: true, {4, 4}: true, {5, 9}: true, {6, 9}: false, {1, 9}: true} {
		if actual := (Span{3, 5}).Overlaps(FromMessage(other.ToMessage())); actual != expected {
			t.Errorf("{3 5}.Overlaps(%v)=%t, expected %t", other, actual, expected)
		}
	}
}
