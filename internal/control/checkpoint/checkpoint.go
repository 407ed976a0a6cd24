// Package checkpoint keeps a chain of copies of the cluster state in the object store.
//
// Invariant: each link of the chain descends from the previous one, and only a state that the chain includes permits
// a deletion. So every object that the head refers to exists, and every later mutation is unfreed in its journal,
// through any rollback of etcd. test/modelcheck/checkpoint_test.go has the model.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// Prefix starts the name of every checkpoint and fence.
	Prefix     = "checkpoints/"
	nameFormat = Prefix + "%016x-%016x-%016x"
	// linkFormat has the number of the link. It sorts after nameFormat, and before the next generation.
	linkFormat = Prefix + "%016x-%016x-link-%016x"
	// copyFormat adds the revision and a hash, so that the writers who compete for one link do not share a name.
	copyFormat = linkFormat + "-%016x-%016x"
	// copySuffix follows nameFormat in the second copy of a checkpoint outside a chain.
	copySuffix = "-copy"
)

// Entry describes a checkpoint object. One with the revision 0 is a fence: it
// holds no state, and stops the writers of earlier generations.
type Entry struct {
	objectstore.ObjectInfo
	// Version has only the cluster ID, the generation and the revision. For a link, that is the highest revision of its copies, or 1.
	Version *cluster.State
	// LinkNumber is zero outside a chain: before format version 5, and in a data backup.
	LinkNumber uint64
	// lacksPredecessor is set for a link after the first, if no object has the previous number. hasOlderLink is set if one has any lower number.
	lacksPredecessor, hasOlderLink bool
	// copies has the second copy of the link, and those of the writers that competed for it.
	copies []objectstore.ObjectInfo
}

// IsFence reports whether the object holds no state.
func (e Entry) IsFence() bool { return e.Version.Revision == 0 }

// IsInGeneration reports whether the object has the cluster and the generation of state.
func (e Entry) IsInGeneration(state *cluster.State) bool {
	return e.Version.ClusterID == state.ClusterID && e.Version.Generation == state.Generation
}

func (e Entry) follows(other Entry) bool {
	return other.LinkNumber > 0 && other.LinkNumber+1 == e.LinkNumber && other.IsInGeneration(e.Version)
}

// MayBeDetached reports whether IsDetached can be true, which needs no read.
func (e Entry) MayBeDetached() bool { return e.lacksPredecessor }

// HasOlderLink reports whether the store has an earlier checkpoint of the generation. Without one, the predecessor of a detached head may only be lost.
func (e Entry) HasOlderLink() bool { return e.hasOlderLink }

// IsDetached reports whether a head, whose content is saved, has arrived in a store that was emptied or reverted after its writer's listing.
// The writers before format version 6 leave no object of the previous link.
func (e Entry) IsDetached(saved *cluster.State) bool {
	return e.lacksPredecessor && saved.Permits(cluster.FormatVersion6)
}

func formatName(state *cluster.State) string {
	return fmt.Sprintf(nameFormat, state.ClusterID, state.Generation, state.Revision)
}

func formatLinkName(state *cluster.State, linkNumber uint64) string {
	return fmt.Sprintf(linkFormat, state.ClusterID, state.Generation, linkNumber)
}

func formatCopyName(state *cluster.State, linkNumber, hash uint64) string {
	return fmt.Sprintf(copyFormat, state.ClusterID, state.Generation, linkNumber, state.Revision, hash)
}

// listObjects returns an Entry for each checkpoint and fence, and another for each copy of a link. It omits unfinished uploads.
func listObjects(ctx context.Context, objects objectstore.Store) (entries, copies []Entry, _ error) {
	for info, err := range objects.List(ctx, Prefix) {
		if err != nil {
			return nil, nil, fmt.Errorf("list the checkpoints: %w", err)
		}
		entry, hash := Entry{ObjectInfo: info, Version: &cluster.State{Revision: 1}}, uint64(0)
		version := entry.Version
		// At most one scan reaches the third field. The comparisons validate the whole name.
		_, _ = fmt.Sscanf(info.Name, copyFormat, &version.ClusterID, &version.Generation, &entry.LinkNumber, &version.Revision, &hash)
		_, _ = fmt.Sscanf(info.Name, nameFormat, &version.ClusterID, &version.Generation, &version.Revision)
		switch info.Name {
		case formatName(version), formatLinkName(version, entry.LinkNumber):
			entries = append(entries, entry)
		case formatCopyName(version, entry.LinkNumber, hash), formatName(version) + copySuffix:
			copies = append(copies, entry)
		}
	}
	return entries, copies, nil
}

// ListAttempts is the number of calls of List that prove an absence. One can miss both the old and the new checkpoint during a replacement.
const ListAttempts = 3

// List returns the checkpoints and fences of every cluster.
func List(ctx context.Context, objects objectstore.Store) ([]Entry, error) {
	entries, copies, err := listObjects(ctx, objects)
	return attachCopies(entries, copies), err
}

// attachCopies omits a copy without its link, which a writer is about to create. If the
// generation has no other checkpoint, that link may instead be lost, so it gets an entry.
func attachCopies(entries, copies []Entry) []Entry {
	listed, entries := entries, slices.Clone(entries)
	for _, copied := range copies {
		linkName := formatLinkName(copied.Version, copied.LinkNumber)
		if copied.LinkNumber == 0 {
			linkName = formatName(copied.Version)
		}
		index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Name == linkName })
		if index < 0 {
			if slices.ContainsFunc(listed, func(entry Entry) bool { return entry.IsInGeneration(copied.Version) && !entry.IsFence() }) {
				continue
			}
			index = len(entries)
			entries = append(entries, Entry{ObjectInfo: objectstore.ObjectInfo{Name: linkName, Size: copied.Size}, Version: copied.Version, LinkNumber: copied.LinkNumber})
		}
		link := &entries[index]
		link.copies = append(link.copies, copied.ObjectInfo)
		if copied.Version.Revision > link.Version.Revision {
			link.Version = copied.Version
		}
	}
	all := slices.Concat(listed, copies)
	for index, entry := range entries {
		entries[index].lacksPredecessor = entry.LinkNumber > 1 && !slices.ContainsFunc(all, entry.follows)
		entries[index].hasOlderLink = slices.ContainsFunc(all, func(other Entry) bool {
			return other.LinkNumber < entry.LinkNumber && !other.IsFence() && other.IsInGeneration(entry.Version)
		})
	}
	return entries
}

// ErrDamaged means that a checkpoint exists and cannot be decoded.
var ErrDamaged = errors.New("the checkpoint is damaged")

// Read returns the state in a checkpoint. If its link is unreadable, the result descends from all copies, and so from the link.
func Read(ctx context.Context, objects objectstore.Store, entry Entry) (*cluster.State, error) {
	state, linkError := readObject(ctx, objects, entry.ObjectInfo)
	if linkError == nil {
		return state, nil
	}
	return readCopies(ctx, objects, entry, linkError)
}

func readCopies(ctx context.Context, objects objectstore.Store, entry Entry, linkError error) (newest *cluster.State, _ error) {
	if len(entry.copies) == 0 {
		return nil, linkError
	}
	for _, info := range entry.copies {
		state, err := readObject(ctx, objects, info)
		if errors.Is(err, ErrDamaged) && !errors.Is(linkError, objectstore.ErrNotFound) {
			return nil, linkError // A retry may read the link.
		}
		if err == nil {
			newest, err = selectDescendant(state, cmp.Or(newest, state))
		}
		if err != nil {
			return nil, fmt.Errorf("read a copy of object %q: %w", entry.Name, err)
		}
	}
	return newest, nil
}

func readObject(ctx context.Context, objects objectstore.Store, info objectstore.ObjectInfo) (*cluster.State, error) {
	data, err := objects.ReadAt(ctx, info.Name, 0, int(info.Size))
	if err != nil && !errors.Is(err, objectstore.ErrOutOfRange) { // An empty object has no range.
		return nil, err
	}
	state, err := configstore.DecodeCheckpoint(data)
	if errors.Is(err, configstore.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("read object %q: %w", info.Name, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read object %q: %w: %w", info.Name, ErrDamaged, err)
	}
	return state, nil
}

// FindNewest returns the newest of entries that is not a fence.
func FindNewest(entries []Entry) (newest Entry, isFound bool) {
	for _, entry := range entries {
		if !entry.IsFence() && (!isFound || compareEntries(entry, newest) > 0) {
			newest, isFound = entry, true
		}
	}
	return newest, isFound
}

// FindHead is FindNewest for the generation of state.
func FindHead(entries []Entry, state *cluster.State) (head Entry, isFound bool) {
	return FindNewest(slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !entry.IsInGeneration(state) }))
}

func compareEntries(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.Version.Generation, b.Version.Generation), cmp.Compare(a.LinkNumber, b.LinkNumber),
		cmp.Compare(a.Version.Revision, b.Version.Revision))
}

// selectDescendant returns the one of a and b that descends from the other. It fails if they have diverged.
func selectDescendant(a, b *cluster.State) (*cluster.State, error) {
	if a.Revision < b.Revision {
		a, b = b, a
	}
	relation, missing := lineage.Compare(a, b)
	if missing == nil && a.Revision == b.Revision && relation != lineage.Same {
		missing = lineage.CheckDescent(b, a)
	}
	if missing != nil {
		return nil, fmt.Errorf("%w; after a rollback of etcd, run 'phasordb restore --replace'", missing)
	}
	return a, nil
}

// ReadVersion4Revision returns the revision of the newest checkpoint of the generation of state, among those outside a chain.
// It returns 0 if there is none, or if a restore, which may not have seen it, has begun.
func ReadVersion4Revision(ctx context.Context, objects objectstore.Store, state *cluster.State) (revision int64, _ error) {
	entries, err := List(ctx, objects)
	if err != nil || checkFence(entries, state) != nil {
		return 0, err
	}
	for _, entry := range entries {
		if entry.IsInGeneration(state) && entry.LinkNumber == 0 {
			revision = max(revision, entry.Version.Revision)
		}
	}
	return revision, nil
}

// Save stores state outside a chain, from format version 6 with a second copy, and deletes the older checkpoints of its generation. It fails
// if a restore has begun a later generation, which may not have seen this checkpoint.
func Save(ctx context.Context, objects objectstore.Store, state *cluster.State) error {
	data, names := configstore.EncodeCheckpoint(state), []string{formatName(state)}
	if state.Permits(cluster.FormatVersion6) {
		names = []string{formatName(state) + copySuffix, formatName(state)}
	}
	for _, name := range names {
		if err := objects.Put(ctx, name, data); err != nil {
			return err
		}
	}
	entries, copies, err := listObjects(ctx, objects)
	if err := cmp.Or(err, checkFence(entries, state)); err != nil {
		return err
	}
	return deleteObsolete(ctx, objects, slices.Concat(entries, copies), Entry{Version: state}, state)
}

// ErrSuperseded means that the object store has a checkpoint of a later generation.
var ErrSuperseded = errors.New("a restore has superseded generation")

// checkFence fails if entries show a later generation than that of state.
func checkFence(entries []Entry, state *cluster.State) error {
	for _, entry := range entries {
		switch {
		case entry.Version.ClusterID != state.ClusterID || entry.Version.Generation <= state.Generation:
		case entry.IsFence():
			return fmt.Errorf("object %q shows that a restore is superseding generation %d; if that restore was abandoned, delete the object",
				entry.Name, state.Generation)
		default:
			return fmt.Errorf("object %q shows that %w %d", entry.Name, ErrSuperseded, state.Generation)
		}
	}
	return nil
}

// deleteObsolete deletes the entries of the generation of head, whose content is saved, that precede it. It keeps those
// of earlier generations, which may be the only record of data that a restore left out. For IsDetached, it keeps
// one object of the previous link, which is a copy if that has any.
func deleteObsolete(ctx context.Context, objects objectstore.Store, entries []Entry, head Entry, saved *cluster.State) error {
	var obsolete []string
	var kept Entry
	for _, entry := range entries {
		// No writer deletes the highest name that it has listed, so one remains.
		if head.follows(entry) && entry.Name > kept.Name && saved.Permits(cluster.FormatVersion6) {
			kept = entry
		}
	}
	for _, entry := range entries {
		isPartOfHead := head.LinkNumber > 0 && entry.LinkNumber == head.LinkNumber
		if entry.IsInGeneration(head.Version) && compareEntries(entry, head) < 0 && !isPartOfHead && entry.Name != kept.Name {
			obsolete = append(obsolete, entry.Name)
		}
	}
	if len(obsolete) == 0 {
		return nil
	}
	return objects.Delete(ctx, obsolete)
}

// Fence makes every later Save of an earlier generation fail. A List that
// follows it shows each checkpoint whose Save succeeded, or a newer one.
func Fence(ctx context.Context, objects objectstore.Store, clusterID, generation uint64) error {
	return objects.Put(ctx, formatName(&cluster.State{ClusterID: clusterID, Generation: generation}), []byte{0})
}

// RemoveFence undoes Fence, for a restore that has changed nothing else.
func RemoveFence(ctx context.Context, objects objectstore.Store, clusterID, generation uint64) error {
	return objects.Delete(ctx, []string{formatName(&cluster.State{ClusterID: clusterID, Generation: generation})})
}
