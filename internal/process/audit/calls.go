package audit

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

// NewHandlerOption returns an option with which an RPC handler records each audited call before it begins.
// A call that fails gets a second entry.
func (l *Log) NewHandlerOption(getState func() *cluster.State) connect.HandlerOption {
	return connect.WithInterceptors(l.newInterceptor(getState))
}

func (l *Log) newInterceptor(getState func() *cluster.State) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			caller := security.GetCaller(ctx)
			// The node that delegates this call has recorded it.
			isRecorded := request.Spec().Procedure == pbconnect.StorageServiceUndoOwnDeletionsProcedure && caller.Via != ""
			action, subjects := describeCall(request.Any(), getState)
			if action == "" || isRecorded {
				return next(ctx, request)
			}
			// An attestation repairs a cluster in which no node may be able to store its entry. A revocation must not wait for an outage.
			needsStoredEntry := action != series.AuditAttest && action != series.AuditRevokeToken
			if err := l.checkProgress(); err != nil && needsStoredEntry {
				return nil, err
			}
			entry := newEntry(caller, action)
			if err := l.addEntries(ctx, entry, subjects...); err != nil {
				return nil, err
			}
			var response connect.AnyResponse
			err := l.waitUntilStored(ctx)
			if err == nil || !needsStoredEntry {
				response, err = next(ctx, request)
			}
			if err != nil {
				entry.Error = limitText(err.Error())
				_ = l.addEntries(ctx, entry, subjects...) // A full queue must not replace the error of the call.
				_ = l.waitUntilStored(ctx)
			}
			return response, err
		}
	}
}

// describeCall returns the details of each entry of a request, or an empty action if that is not audited.
func describeCall(message any, getState func() *cluster.State) (_ series.AuditAction, subjects []details) {
	switch request := message.(type) {
	case *pb.SetRetentionRequest:
		return series.AuditSetRetention, []details{{"retention": formatPeriod(request.Retention)}}
	case *pb.ChangeRetentionRuleRequest:
		rule := request.Rule
		subject := details{"prefix": limitText(rule.GetPrefix()), "retention": formatPeriod(rule.GetRawAge())}
		if request.RemovesRule {
			subject["retention"] = "removed"
		} else if rule.GetStatisticsWidth() != 0 {
			subject["statistics_width"], subject["statistics_age"] = formatPeriod(rule.StatisticsWidth), formatPeriod(rule.StatisticsAge)
		}
		return series.AuditSetRetention, []details{subject}
	case *pb.SetUndoPeriodRequest:
		return series.AuditSetUndoPeriod, []details{{"period": formatPeriod(request.Period)}}
	case *pb.UndoDeletionsRequest:
		for _, deletion := range request.Deletions {
			subjects = append(subjects, describeDeletion(deletion.GetStream().ToSeries(), deletion.GetId()))
		}
		return series.AuditUndoDeletion, subjects
	case *pb.DropDamageRequest:
		return series.AuditDropDamage, []details{{"range": fmt.Sprint(request.Range)}}
	case *pb.CreateSnapshotRequest:
		return series.AuditCreateSnapshot, []details{{"snapshot": limitText(request.Name)}}
	case *pb.DeleteSnapshotRequest:
		id := series.SnapshotID(request.Id)
		subject := details{"snapshot_id": id.String()}
		if snapshot := getState().FindSnapshot(id); snapshot != nil {
			subject["snapshot"] = snapshot.Name
		}
		return series.AuditDeleteSnapshot, []details{subject}
	case *pb.BackUpDataRequest:
		return series.AuditBackUpData, []details{describeDestination(request.Destination)}
	case *pb.CreateTokenRequest:
		return series.AuditCreateToken, []details{describeToken(request.Token.ToToken())}
	case *pb.RevokeTokenRequest:
		return series.AuditRevokeToken, []details{{"token": limitText(request.Name)}}
	case *pb.ForgetCollectorRequest:
		return series.AuditForgetCollector, []details{{"collector": limitText(request.Collector)}}
	case *pb.AttestRequest:
		return series.AuditAttest, []details{nil}
	default:
		return "", nil
	}
}

func describeToken(token security.Token) details {
	subject := details{"token": limitText(token.Name), "scopes": limitText(fmt.Sprint(token.Scopes))}
	if len(token.Prefixes) > 0 {
		subject["prefixes"] = limitText(strings.Join(token.Prefixes, " "))
	}
	if !token.ExpiresAt.IsZero() {
		subject["expires"] = token.ExpiresAt.Format(time.RFC3339)
	}
	return subject
}

func describeDestination(storeURL string) details {
	destination, parameters := splitURL(storeURL)
	endpoint, _ := splitURL(parameters.Get("endpoint"))
	return details{"destination": destination, "endpoint": endpoint}
}

// splitURL returns a location without the user and the parameters, either of which may contain a secret.
func splitURL(text string) (location string, parameters url.Values) {
	parsed, err := url.Parse(text)
	if err != nil {
		return "", nil
	}
	return limitText((&url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}).String()), parsed.Query()
}

func formatPeriod(nanoseconds int64) string {
	if nanoseconds == 0 {
		return "off"
	}
	return time.Duration(nanoseconds).String()
}
