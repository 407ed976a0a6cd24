package series

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// MaxSearchWords limits the distinct words of a search, each of which is compared with every stream.
const MaxSearchWords = 64

const (
	// phasePrefix starts the single word that "phase" and the following letter form.
	phasePrefix        = "phase "
	phaseSuffixPattern = `([abc])(?:n|pm|pa|mag|ang|magnitude|angle)?(?:[^a-z]|$)`
)

var (
	// spelledUnits has the symbols for which the name of a unit stands, in lower case.
	spelledUnits = map[string][]string{
		"volt": {"v", "kv", "vrms"}, "amp": {"a", "ka", "arms"}, "ampere": {"a", "ka", "arms"}, "hertz": {"hz"},
		"watt": {"w", "kw", "mw"}, "degree": {"deg", "°"}, "radian": {"rad"},
	}
	// channelPatterns find the letter in channels such as VA, I_B.angle, VCPM and phaseA, in lower case.
	// The first one that matches decides, so the phase of BUS_A_VB is b.
	channelPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?:^|[^a-z])(?:[viu]|ph|phase)[ _-]?` + phaseSuffixPattern), regexp.MustCompile(`(?:^|[^a-z])` + phaseSuffixPattern),
	}
	// spelledPhasePattern matches neither "phase angle" nor "phase current".
	spelledPhasePattern = regexp.MustCompile(`phase[ _/-]?` + phaseSuffixPattern)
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
		if letter, isPhase := strings.CutPrefix(word, phasePrefix); isPhase {
			if !hasPhase(stream, letter) {
				return false
			}
		} else if !containsWord(stream, word) && !hasSpelledUnit(stream, word) {
			return false
		}
	}
	return true
}

func hasSpelledUnit(stream Stream, word string) bool {
	symbols := spelledUnits[strings.TrimSuffix(word, "s")]
	return symbols != nil && slices.Contains(symbols, strings.ToLower(stream.Tags["unit"]))
}

func hasPhase(stream Stream, letter string) bool {
	spellsPhase := func(text string) bool {
		return slices.ContainsFunc(spelledPhasePattern.FindAllStringSubmatch(strings.ToLower(text), -1), func(match []string) bool { return match[1] == letter })
	}
	name := stream.BaseName() // The digits of a UUID include the letters of phases.
	if strings.EqualFold(stream.Tags["phase"], letter) || spellsPhase(name) || slices.ContainsFunc(slices.Collect(maps.Values(stream.Tags)), spellsPhase) {
		return true
	}
	for _, pattern := range channelPatterns {
		if match := pattern.FindStringSubmatch(strings.ToLower(name[strings.LastIndexAny(name, "/:")+1:])); match != nil {
			return match[1] == letter
		}
	}
	return false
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
