package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// The objects are specified in docs/internals/formats/audit.md.
const (
	objectPrefix       = "audit/"
	maxConcurrentReads = 32
)

var objectNamePattern = regexp.MustCompile(`^audit/\w+/(\d{19})-(\d{19})-([0-9a-f]{32})\.json$`)

// object is a stored list of entries of one action.
type object struct {
	objectstore.ObjectInfo
	lastTime int64
}

func compareTimes(a, b series.AuditEntry) int { return cmp.Compare(a.Time, b.Time) }

func computeDigest(content []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(content)) }

// IsIntact reports false if name is an object of the audit log, and content does not have the digest in name.
func IsIntact(name string, content []byte) bool {
	fields := objectNamePattern.FindStringSubmatch(name)
	return fields == nil || computeDigest(content) == fields[3]
}

// storeEntries writes one object for each action. Their names depend only on entries, so it is idempotent.
func storeEntries(ctx context.Context, objects objectstore.Store, entries []series.AuditEntry) error {
	byAction := map[series.AuditAction][]series.AuditEntry{}
	for _, entry := range entries {
		byAction[entry.Action] = append(byAction[entry.Action], entry)
	}
	for action, group := range byAction {
		slices.SortStableFunc(group, compareTimes)
		content, err := json.Marshal(group)
		if err != nil {
			return err
		}
		firstTime, lastTime := group[0].Time, group[len(group)-1].Time
		name := fmt.Sprintf("%s%s/%019d-%019d-%s.json", objectPrefix, action, firstTime, lastTime, computeDigest(content))
		if !objectNamePattern.MatchString(name) {
			return series.Errorf(series.CodeInvalid, "audit entry has action=%.64q and time=%d", action, firstTime)
		}
		if err := objects.Put(ctx, name, content); err != nil {
			return err
		}
	}
	return nil
}

// listObjects returns the objects that can have matches of filter, those with the newest entries first.
func listObjects(ctx context.Context, objects objectstore.Store, filter series.AuditFilter) (found []object, _ error) {
	interval := filter.GetInterval()
	for info, err := range objects.List(ctx, objectPrefix+string(filter.Action)) {
		if err != nil {
			return nil, err
		}
		fields := objectNamePattern.FindStringSubmatch(info.Name)
		if fields == nil {
			continue // It is an unfinished Put.
		}
		firstTime, _ := strconv.ParseInt(fields[1], 10, 64)
		lastTime, _ := strconv.ParseInt(fields[2], 10, 64)
		if lastTime >= interval.Start && firstTime < interval.End {
			found = append(found, object{info, lastTime})
		}
	}
	slices.SortFunc(found, func(a, b object) int { return cmp.Compare(b.lastTime, a.lastTime) })
	return found, nil
}

func (o object) readMatches(ctx context.Context, objects objectstore.Store, filter series.AuditFilter) ([]series.AuditEntry, error) {
	var content []byte
	var err error
	checked := objectstore.WithCheck(ctx, func(content []byte) bool { return IsIntact(o.Name, content) })
	admission.WaitForIO(ctx, func() { content, err = objects.ReadAt(checked, o.Name, 0, int(o.Size)) })
	if err != nil {
		return nil, err
	}
	var entries []series.AuditEntry
	if !IsIntact(o.Name, content) || json.Unmarshal(content, &entries) != nil {
		return nil, series.Errorf(series.CodeDataLoss, "object %q of the audit log is damaged", o.Name)
	}
	entries = slices.DeleteFunc(entries, func(entry series.AuditEntry) bool { return !filter.Matches(entry) })
	for index := range entries {
		entries[index].Details = limitListedIDs(entries[index].Details, filter.Stream)
	}
	return entries, nil
}

// readEntries returns the newest matches of filter, in the order of their times.
func readEntries(ctx context.Context, objects objectstore.Store, filter series.AuditFilter) (entries []series.AuditEntry, _ error) {
	candidates, err := listObjects(ctx, objects, filter)
	if err != nil {
		return nil, err
	}
	limit := cmp.Or(filter.Limit, series.DefaultAuditLimit)
	for group := range slices.Chunk(candidates, maxConcurrentReads) {
		if len(entries) == limit && group[0].lastTime < entries[0].Time {
			break
		}
		matches := make([][]series.AuditEntry, len(group))
		err := admission.RunBulk(ctx, len(group), func(ctx context.Context, index int) (err error) {
			matches[index], err = group[index].readMatches(ctx, objects, filter)
			return err
		})
		if err != nil {
			return nil, err
		}
		entries = append(entries, slices.Concat(matches...)...)
		slices.SortStableFunc(entries, compareTimes)
		entries = entries[max(len(entries)-limit, 0):]
	}
	return entries, nil
}
