package table

import (
	"slices"
	"strings"
)

const (
	ellipsis = "..."
	// maxShortenedLength leaves room for a suffix of makeDistinct.
	maxShortenedLength = maxChannelIDLength - 9
	// maxKeptDifferences bounds the excerpts of a name, so that each has several characters.
	maxKeptDifferences = 8
)

// channelName is the complete name of a channel.
type channelName struct {
	text         string
	isExpression bool
}

// createChannelIDs returns distinct fields for names. A long name keeps its end, and an expression also its start, which names its function.
// If that omits all differences between some names, they keep the text around those too.
func createChannelIDs(names []channelName) []string {
	encode := func(name string) string { return toField(name, maxChannelIDLength) }
	shortened, indexesByID := make([]string, len(names)), map[string][]int{}
	for index, name := range names {
		if shortened[index] = name.text; name.isExpression {
			shortened[index] = keepExcerpts(name.text, nil)
		}
		id := encode(shortened[index])
		indexesByID[id] = append(indexesByID[id], index)
	}
	for _, indexes := range indexesByID {
		var texts []string
		for _, index := range indexes {
			texts = append(texts, names[index].text)
		}
		if offsets := findDifferences(texts); len(offsets) > 0 {
			for _, index := range indexes {
				shortened[index] = keepExcerpts(names[index].text, offsets)
			}
		}
	}
	return makeDistinct(shortened, encode)
}

// findDifferences sorts texts, and returns the ascending offsets of the characters at which neighbors first differ.
func findDifferences(texts []string) (offsets []int) {
	slices.Sort(texts)
	texts = slices.Compact(texts)
	for index := 1; index < len(texts); index++ {
		previous, next, offset := []rune(texts[index-1]), []rune(texts[index]), 0
		for offset < min(len(previous), len(next)) && previous[offset] == next[offset] {
			offset++
		}
		offsets = append(offsets, offset)
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	return offsets[:min(len(offsets), maxKeptDifferences)]
}

// keepExcerpts shortens a text of over maxShortenedLength characters to its start, its end and the characters around offsets.
func keepExcerpts(text string, offsets []int) string {
	characters := []rune(text)
	if len(characters) <= maxShortenedLength {
		return text
	}
	excerptLength := (maxShortenedLength - (len(offsets)+1)*len(ellipsis)) / (len(offsets) + 2)
	lastStart := len(characters) - excerptLength
	var result strings.Builder
	end := 0
	for _, offset := range slices.Concat([]int{0}, offsets, []int{len(characters)}) {
		start := min(max(offset-excerptLength/2, 0), lastStart)
		if start > end {
			result.WriteString(ellipsis)
		}
		result.WriteString(string(characters[max(start, end) : start+excerptLength]))
		end = start + excerptLength
	}
	return result.String()
}
