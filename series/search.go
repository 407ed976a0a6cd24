package series

import "strings"

// MaxSearchWords limits the distinct words of a search, each of which is compared with every stream.
const MaxSearchWords = 64

// SearchWords are the words of a search, in lower case.
type SearchWords []string

// ParseSearch splits text at white space, and omits repeated words.
func ParseSearch(text string) (words SearchWords) {
	isListed := map[string]bool{}
	for word := range strings.FieldsSeq(strings.ToLower(text)) {
		if !isListed[word] {
			isListed[word], words = true, append(words, word)
		}
	}
	return words
}

// Validate returns an error with CodeTooLarge for more than MaxSearchWords.
func (w SearchWords) Validate() error {
	if len(w) > MaxSearchWords {
		return Errorf(CodeTooLarge, "search has %d distinct words, limit is %d", len(w), MaxSearchWords)
	}
	return nil
}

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
	if strings.Contains(word, "@") { // Nodes store names without their suffixes.
		stream = stream.WithCanonicalName()
	}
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
