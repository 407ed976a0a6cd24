package publisher

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// nameCutter returns at most size bytes of name, without a partial character or a final space, which is the padding of CFG-2.
type nameCutter func(name string, size int) string

func keepStart(name string, size int) string {
	return strings.TrimRight(strings.ToValidUTF8(name[:min(len(name), size)], ""), " ")
}

func keepEnd(name string, size int) string { return keepStart(name[max(len(name)-size, 0):], size) }

// shortenNames cuts the names that exceed size bytes, so that different names stay different.
// Each gets the first of cutters whose result identifies it, or else a suffix with its hash.
func shortenNames(names []*string, size int, cutters ...nameCutter) {
	shortened, isUsed, longNames := map[string]string{}, map[string]bool{}, []string(nil)
	for _, name := range names {
		if _, isListed := shortened[*name]; len(*name) <= size {
			shortened[*name], isUsed[keepStart(*name, size)] = *name, true
		} else if !isListed {
			shortened[*name], longNames = "", append(longNames, *name)
		}
	}
	for _, cutName := range cutters {
		counts := map[string]int{}
		for _, name := range longNames {
			counts[cutName(name, size)]++
		}
		for _, name := range longNames {
			if candidate := cutName(name, size); shortened[name] == "" && counts[candidate] == 1 && !isUsed[candidate] {
				shortened[name], isUsed[candidate] = candidate, true
			}
		}
	}
	const hashDigitCount = 6
	for _, name := range longNames {
		for hash := xxhash.Sum64String(name); shortened[name] == ""; hash++ {
			candidate := fmt.Sprintf("%s~%0*x", cutters[0](name, size-hashDigitCount-1), hashDigitCount, hash%(1<<(4*hashDigitCount)))
			if !isUsed[candidate] {
				shortened[name], isUsed[candidate] = candidate, true
			}
		}
	}
	for _, name := range names {
		*name = shortened[*name]
	}
}
