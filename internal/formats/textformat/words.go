package textformat

import (
	"regexp"
	"strings"
)

var (
	// The groups of these patterns are the ends of two words, as in "breakerStatus" and "PMUStatus".
	wordStartPattern  = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	acronymEndPattern = regexp.MustCompile(`(\p{Lu})(\p{Lu}\p{Ll})`)
	// bitFieldNamePattern matches names such as "Digital 1", "PMU_STAT" and "Status Flags".
	bitFieldNamePattern = regexp.MustCompile(`(?i)(^|[^a-z])(digitals?|stat|status|flags)(words?|bits|flags)?([^a-z]|$)`)
)

// IsBitFieldName reports whether name has a word such as "Status" or "Digital", also in camel case.
func IsBitFieldName(name string) bool {
	words := strings.ReplaceAll(name, "StatCom", "Statcom") // That is a static compensator.
	for _, pattern := range []*regexp.Regexp{wordStartPattern, acronymEndPattern} {
		words = pattern.ReplaceAllString(words, "$1 $2")
	}
	return bitFieldNamePattern.MatchString(name) || bitFieldNamePattern.MatchString(words)
}
