package tableimport

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// SimilarKeys says how to read keys that differ only in spelling, such as "North" and "NORTH".
type SimilarKeys string

// With the zero value, such keys are an error. Composed and decomposed accents are always the same key.
const (
	// MergeKeys stores the rows of all spellings under the first one in the file.
	MergeKeys SimilarKeys = "merge"
	// DistinctKeys gives each spelling its own streams.
	DistinctKeys SimilarKeys = "distinct"
)

// identifyKey returns a text that is equal for the keys of the same streams.
func (s SimilarKeys) identifyKey(key string) string {
	if s == MergeKeys {
		return foldKey(key)
	}
	return norm.NFC.String(key)
}

// foldKey removes the differences of letter case, width, accents, invisible characters, word separators, enclosing
// punctuation and leading zeros. It keeps signs, so "V+" and "V-" differ.
func foldKey(key string) string {
	parts := strings.Split(strings.Map(foldCharacter, norm.NFKD.String(key)), "/")
	for index, part := range parts {
		part = strings.Trim(part, " .,;:\"'")
		sign := part[len(strings.TrimRight(part, "-")):]
		words := strings.FieldsFunc(part, func(character rune) bool { return character == ' ' || character == '-' })
		if parts[index] = strings.Join(words, " ") + sign; strings.HasPrefix(part, "-") {
			parts[index] = part
		} else if _, isInteger := parseInteger(part); isInteger {
			parts[index] = strings.TrimLeft(part, "0")
		}
	}
	return strings.Join(parts, "/")
}

func foldCharacter(character rune) rune {
	switch {
	case character == '_' || unicode.IsSpace(character):
		return ' '
	case character < unicode.MaxASCII:
		return unicode.ToLower(character)
	case unicode.Is(unicode.Pd, character):
		return '-'
	case character == '\u2018' || character == '\u2019':
		return '\''
	case unicode.Is(unicode.Cf, character) || character >= '\u0300' && character <= '\u036f': // The combining accents.
		return -1
	default:
		return unicode.ToLower(character)
	}
}

// unifyKeys gives the runs of next the spelling that each key first had in the file. It takes the chunks in file order.
func (r *Reader) unifyKeys(next *chunk) error {
	mode, valueCount, isRenamed := r.options.SimilarKeys, len(r.layout.values), false
	for _, key := range next.keys {
		first, exists := r.firstKeys[key.folded]
		if !exists {
			r.firstKeys[key.folded] = key
		}
		if !exists || first.spelling == key.spelling {
			continue
		}
		if mode.identifyKey(first.spelling) != mode.identifyKey(key.spelling) {
			return fmt.Errorf("line %d: the key %.64q differs only in spelling from %.64q on line %d; "+
				"if they are the same device or signal, pass --similar-keys merge, and otherwise --similar-keys distinct",
				key.line, key.spelling, first.spelling, first.line)
		}
		for index := key.runOffset; index < key.runOffset+valueCount; index++ {
			run := &next.runs[index]
			run.key, run.Name = first.spelling, cleanName(first.spelling)+strings.TrimPrefix(run.Name, cleanName(key.spelling))
		}
		isRenamed = true
	}
	if isRenamed {
		next.buildBatch()
	}
	return nil
}

// chunkKey is the first occurrence of a key in a chunk.
type chunkKey struct {
	spelling string
	// folded is equal for the spellings that must be merged or refused.
	folded    string
	line      int
	runOffset int // The index in chunk.runs of its first run.
}

// registerKey returns the index in c.runs of the runs of another spelling of key, or else records key as new.
func (c *chunk) registerKey(key string, line int) (runOffset int, exists bool) {
	identity := c.similarKeys.identifyKey(key)
	if runOffset, exists = c.identityOffsets[identity]; exists {
		return runOffset, true
	}
	folded := identity
	if c.similarKeys == "" {
		folded = foldKey(key)
	}
	c.identityOffsets[identity] = len(c.runs)
	c.keys = append(c.keys, chunkKey{spelling: key, folded: folded, line: line, runOffset: len(c.runs)})
	return len(c.runs), false
}
