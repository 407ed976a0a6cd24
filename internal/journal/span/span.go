// Package span implements sets of journal sequence numbers.
package span

import (
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/pb"
)

// Span is the inclusive interval [First, Last]. It is empty if First > Last.
type Span struct {
	First uint64
	Last  uint64
}

// FromMessage converts a message.
func FromMessage(message *pb.Span) Span { return Span{message.GetFirst(), message.GetLast()} }

// ToMessage converts the span.
func (s Span) ToMessage() *pb.Span { return &pb.Span{First: s.First, Last: s.Last} }

// Overlaps reports whether the two non-empty spans share a sequence number.
func (s Span) Overlaps(other Span) bool { return s.First <= other.Last && other.First <= s.Last }

// Set is an ascending list of non-empty spans that neither overlap nor touch.
// Sequence numbers start at 1.
type Set []Span

// search returns the index of the first span that ends at or after sequence.
func (s Set) search(sequence uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= sequence })
}

// Add adds a non-empty span.
func (s *Set) Add(added Span) {
	start := s.search(added.First - 1)
	end := start
	for ; end < len(*s) && (*s)[end].First-1 <= added.Last; end++ {
		added = Span{min(added.First, (*s)[end].First), max(added.Last, (*s)[end].Last)}
	}
	*s = slices.Replace(*s, start, end, added)
}

// Remove removes one sequence number.
func (s *Set) Remove(sequence uint64) {
	found, isFound := s.Find(sequence)
	if !isFound {
		return
	}
	parts := []Span{{found.First, sequence - 1}, {sequence + 1, found.Last}}
	parts = slices.DeleteFunc(parts, func(part Span) bool { return part.First > part.Last })
	index := s.search(sequence)
	*s = slices.Replace(*s, index, index+1, parts...)
}

// Find returns the span that contains sequence.
func (s Set) Find(sequence uint64) (Span, bool) {
	if index := s.search(sequence); index < len(s) && s[index].First <= sequence {
		return s[index], true
	}
	return Span{}, false
}

// Contains reports whether sequence is in the set.
func (s Set) Contains(sequence uint64) bool {
	_, ok := s.Find(sequence)
	return ok
}

// Complement returns the sequence numbers in [1, last] that are not in the set.
func (s Set) Complement(last uint64) Set {
	var gaps Set
	next := uint64(1)
	for _, present := range s {
		if next > last {
			break
		}
		if present.First > next {
			gaps = append(gaps, Span{next, min(present.First-1, last)})
		}
		next = present.Last + 1
	}
	if next <= last {
		gaps = append(gaps, Span{next, last})
	}
	return gaps
}

// Count returns the number of sequence numbers in the set.
func (s Set) Count() (count uint64) {
	for _, present := range s {
		count += present.Last - present.First + 1
	}
	return count
}

// ToMessages converts the set.
func (s Set) ToMessages() []*pb.Span {
	messages := make([]*pb.Span, len(s))
	for index, present := range s {
		messages[index] = present.ToMessage()
	}
	return messages
}
