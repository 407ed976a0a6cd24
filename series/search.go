package series

import "strings"

// SearchWords are the words of a search, in lower case.
type SearchWords []string

// ParseSearch splits text at white space.
func ParseSearch(text string) SearchWords { return strings.Fields(strings.ToLower(text)) }

// Matches reports whether each word is a part of the name or of a tag value of stream, in any letter case.
func (w SearchWords) Matches(stream Stream) bool {
	for _, word := range w {
		if !containsWord(stream, word) {
			return false
		}
	}
	return true
}

// containsWord ignores tag keys: "frequency" would match every stream that has the tag nominal_frequency.
func containsWord(stream Stream, word string) bool {
	if strings.Contains(strings.ToLower(stream.Name), word) {
		return true
	}
	for _, value := range stream.Tags {
		if strings.Contains(strings.ToLower(value), word) {
			return true
		}
	}
	return false
}
