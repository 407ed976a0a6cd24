package naming

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// definitionDigitCount is the length of a definition without a hash of positions.
	definitionDigitCount = 8
	// The results of findPositionsOwner. Releases up to 0.5.0 recorded no positions.
	earlierStreams, ownStreams = "earlier", "own"
	// maxRemovedWordCount is the number of positions after the last digital word that findWordOwner examines.
	maxRemovedWordCount = 8
)

// positionGroup is the channels of one station and kind that only their positions identify.
// A configuration does not say which of them was added or removed, so other positions must give other streams.
type positionGroup struct {
	// stem is the name of the channels without their numbers, and suffix follows the number in the name of a first stream.
	stem, suffix string
	// channelCount includes the other channels of that kind.
	channelCount int
	// named has the other phasors or analog values.
	members, named []*channel
	// positions describes the members.
	positions []byte
	// changeCount is the CFGCNT of the station.
	changeCount uint16
	// isNamedWord says that the only member is a digital word with bit names of its own, which another word may have shared.
	isNamedWord bool
}

// getPositionsHash returns the part of definition that addPositions has added.
func getPositionsHash(definition string) string {
	return definition[min(len(definition), definitionDigitCount):]
}

// groupByPosition returns groups that point into channels, which is the result of listChannels for streams, which describe config.
func groupByPosition(streams []series.Stream, channels []channel, config *c37118.Config) (groups []positionGroup) {
	statuses := slices.DeleteFunc(slices.Clone(streams), func(stream series.Stream) bool { return stream.Tags["kind"] != "status" })
	for stationIndex, station := range config.Stations {
		prefix := strings.TrimSuffix(statuses[stationIndex].Name, "status")
		addGroup := func(kind string, count int, isMember func(index int) bool) {
			group := positionGroup{stem: prefix + kind, channelCount: count, changeCount: station.ChangeCount}
			for index := range count {
				if member := &channels[index]; isMember(index) {
					group.addMember(index, member)
				} else if kind == "digital" {
					word := positionGroup{stem: group.stem, channelCount: count, isNamedWord: true, positions: []byte(member.definition)}
					word.addMember(index, member)
					groups = append(groups, word)
				} else {
					group.named = append(group.named, member)
				}
			}
			channels, groups = channels[count:], append(groups, group)
		}
		addGroup("phasor", len(station.Phasors), func(index int) bool { return cleanName(station.Phasors[index].Name) == "" })
		addGroup("analog", len(station.Analogs), func(index int) bool { return cleanName(station.Analogs[index].Name) == "" })
		wordCounts := map[string]int{}
		for _, word := range channels[:len(station.Digitals)] {
			wordCounts[word.definition]++
		}
		addGroup("digital", len(station.Digitals), func(index int) bool {
			hasBitName := slices.ContainsFunc(station.Digitals[index][:], func(name string) bool { return cleanName(name) != "" })
			return !hasBitName || wordCounts[channels[index].definition] > 1
		})
	}
	return groups
}

func (g *positionGroup) addMember(index int, member *channel) {
	g.suffix, g.members = strings.TrimPrefix(member.key, member.name), append(g.members, member)
	g.positions = fmt.Appendln(g.positions, index, member.streams[0].Tags["quantity"])
}

func formatHash(content []byte) string { return fmt.Sprintf("%08x", uint32(xxhash.Sum64(content))) }

// getOwnerKey returns a key of Resolver.definitions that is the name of no stream.
func (g positionGroup) getOwnerKey() string {
	if g.isNamedWord {
		return fmt.Sprint(g.stem, "//", formatHash(g.positions), "/", g.changeCount)
	}
	return g.stem + "//" + formatHash(g.positions)
}

// addPositions appends a hash of the positions of each group to the definitions of its members, unless they continue earlierStreams.
func (r *Resolver) addPositions(ctx context.Context, groups []positionGroup) error {
	r.mutex.Lock()
	unknown := slices.DeleteFunc(slices.Clone(groups), func(group positionGroup) bool { return r.definitions[group.getOwnerKey()] != "" })
	r.mutex.Unlock()
	candidates, stored := make([][]series.Stream, len(unknown)), []*series.Stream(nil)
	for index, group := range unknown {
		candidates[index] = group.listCandidates()
	}
	if all := slices.Concat(candidates...); len(all) > 0 {
		var err error
		if stored, err = r.claimStreams(ctx, all); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, group := range unknown {
		findOwner := group.findPositionsOwner
		if group.isNamedWord {
			findOwner = group.findWordOwner
		}
		r.definitions[group.getOwnerKey()], r.needsSave = findOwner(candidates[index], stored[:len(candidates[index])]), true
		stored = stored[len(candidates[index]):]
	}
	for _, group := range groups {
		if r.definitions[group.getOwnerKey()] != earlierStreams {
			for _, member := range group.members {
				member.definition += formatHash(group.positions)
			}
		}
	}
	return nil
}

// listCandidates returns streams without tags: the first of each position of g and of the following ones.
func (g positionGroup) listCandidates() (candidates []series.Stream) {
	count := g.channelCount + 1
	if g.isNamedWord {
		count = g.channelCount + maxRemovedWordCount
	}
	for index := range count {
		candidates = append(candidates, series.Named(fmt.Sprint(g.stem, index+1, g.suffix)))
	}
	return candidates
}

// getCandidateName returns the name of the position of member. One that another channel has taken gives its key a suffix such as "#2".
func (g positionGroup) getCandidateName(member *channel) string {
	baseName, _, _ := strings.Cut(member.key[len(g.stem):], "#")
	return g.stem + baseName
}

// findWordOwner returns ownStreams if another position has the bit names of the word without a hash of positions.
// Its own first stream, with those bit names, can then have had another word.
func (g positionGroup) findWordOwner(candidates []series.Stream, stored []*series.Stream) string {
	word, owner := g.members[0], earlierStreams
	for index, other := range stored {
		if other == nil {
			continue
		}
		definition := other.Tags[definitionTag]
		hasBitNames := strings.HasPrefix(definition, word.definition) || definition == "" && !word.differsInTags(other, word.keys...)
		switch isOwn := candidates[index].Name == g.getCandidateName(word); {
		case isOwn && (!hasBitNames || candidates[index].Name != word.key):
			return earlierStreams
		case !isOwn && hasBitNames && getPositionsHash(definition) == "":
			owner = ownStreams
		}
	}
	return owner
}

// findPositionsOwner returns earlierStreams if the stored candidates without a hash of positions are exactly the members of g.
func (g positionGroup) findPositionsOwner(candidates []series.Stream, stored []*series.Stream) string {
	members, memberDefinitions := map[string]*channel{}, map[string]bool{}
	for _, member := range g.members {
		members[g.getCandidateName(member)], memberDefinitions[member.definition] = member, true
	}
	for index, candidate := range candidates {
		member := members[candidate.Name]
		isEarlier := stored[index] != nil && getPositionsHash(stored[index].Tags[definitionTag]) == ""
		if isEarlier && member == nil && strings.HasSuffix(g.stem, "/digital") {
			// Every word has such a name, so only one with the bit names of a member has belonged to g.
			isEarlier = memberDefinitions[stored[index].Tags[definitionTag]]
		}
		if isEarlier != (member != nil) || isEarlier && member.hasOtherQuantity(stored[index]) {
			return ownStreams
		}
	}
	return earlierStreams
}

// hasOtherQuantity reports whether a device, and not an operator, has declared stored a voltage and c a current, or the reverse.
func (c channel) hasOtherQuantity(stored *series.Stream) bool {
	return stored.Tags[definitionTag] != c.definition && c.differsInTags(stored, "quantity") && slices.Contains([]string{"voltage", "current"}, stored.Tags["quantity"])
}
