package series

import (
	"regexp"
	"slices"
	"strings"
)

// MaxSearchWords limits the distinct words of a search, each of which is compared with every stream.
const MaxSearchWords = 64

// phasePrefix starts the single word that "phase" and the following letter form.
const phasePrefix = "phase "

var (
	// spelledUnits has the symbols for which the name of a unit stands, in lower case.
	spelledUnits = map[string][]string{
		"volt": {"v", "kv", "vrms"}, "amp": {"a", "ka", "arms"}, "ampere": {"a", "ka", "arms"}, "hertz": {"hz"},
		"watt": {"w", "kw", "mw"}, "degree": {"deg", "°"}, "radian": {"rad"},
	}
	// phasePattern finds the letter in channels such as VA, I_B.angle, VCPM and phaseA, in lower case.
	phasePattern = regexp.MustCompile(`(?:^|[^a-z])(?:[viu]|ph|phase)?([abc])(?:n|pm|pa|mag|ang|magnitude|angle)?(?:[^a-z]|$)`)
)

// SearchWords are the words of a search, in lower case.
type SearchWords []string

// ParseSearch splits text at white space, and omits repeated words.
func ParseSearch(text string) (words SearchWords) {
	isListed := map[string]bool{}
	for fields := strings.Fields(strings.ToLower(text)); len(fields) > 0; fields = fields[1:] {
		word := fields[0]
		if word == "phase" && len(fields) > 1 && slices.Contains([]string{"a", "b", "c"}, fields[1]) {
			word, fields = phasePrefix+fields[1], fields[1:]
		}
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
// The name of a unit also matches its symbols in the tag unit, and "phase a" a channel of that phase.
func (w SearchWords) Matches(stream Stream) bool {
	for _, word := range w {
		if !containsWord(stream, word) && !isDescribedBy(stream, word) {
			return false
		}
	}
	return true
}

func isDescribedBy(stream Stream, word string) bool {
	letter, isPhase := strings.CutPrefix(word, phasePrefix)
	if !isPhase {
		symbols := spelledUnits[strings.TrimSuffix(word, "s")]
		return symbols != nil && slices.Contains(symbols, strings.ToLower(stream.Tags["unit"]))
	}
	match := phasePattern.FindStringSubmatch(strings.ToLower(stream.Name[strings.LastIndexAny(stream.Name, "/:")+1:]))
	return match != nil && match[1] == letter || strings.EqualFold(stream.Tags["phase"], letter) ||
		slices.ContainsFunc([]string{"", "_", "-", "/"}, func(separator string) bool { return containsWord(stream, "phase"+separator+letter) })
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
