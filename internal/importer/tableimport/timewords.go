package tableimport

import (
	"regexp"
	"strings"
)

// No rule distinguishes "Houston Time" from "Arrival Time", and no list has all place names. Times without an offset are
// therefore UTC only if every word above them is known to name no zone.
var zonelessWordPattern = regexp.MustCompile(`(?i)^(?:` + strings.Join([]string{
	// Words for a date or a time.
	`dates?|times?|stamps?|t?stmp|ts?|dt|dtm|tm|timestamptz|clock|when|instant|moment|epoch|soc|z|zulu|` +
		`(?:mess|referenz|uhr|start|end)?zeit(?:stempel|punkt|raum)?|d[aá]tum|tijd(?:stip|stempel)?|tids?(?:punkt|st[eä]mpel)?|dato|aika(?:leima)?|` +
		`heure|temps|horodat(?:age|e)|fecha|hora|tiempo|marca|data|ora|orario|tempo|czas|čas|idő|tarih|zaman|waktu|` +
		`время|времени|метка|дата|(?:采集|数据|记录|采样|日期)?(?:时间|時間)戳?|日期|時刻|日時|日付|タイムスタンプ|시간|일시`,
	// Units and formats.
	`[ymdhsf]+|t+|j+|a+|t?h+|[uµμn]s|\pL*se[ck](?:ond|unde)?[sn]?|mi|min(?:ute)?s?|std|h(?:ou)?rs?|days?|years?|mon(?:th)?s?|ticks|` +
		`(?:milli|micro|nano)s?|[ap]m|iso|rfc|unix|posix|excel|serial|text|str|string|varchar|object|u?int|long|float|double|number|` +
		`format(?:ted)?|human|readable|raw|type|units?|einheit|phase|name|description|channel|signal|tag|key|x|unnamed|level|col(?:umn)?|` +
		`row|field|point|id|label|alias|address|quantity|eng(?:ineering)?|uom`,
	// The source or the role of the times.
	`gps|[np]tp|irig|pmu|pdc|rtu|scada|device|meter|relay|server|source|system|sys|host|pc|logger|feeder|plot|file|` +
		`sensor|inverter|plc|ied|opc|gateway|archive|historian|trend|poll(?:ed)?|query|message|packet|test|run|entry|` +
		`first|last|max|(?:min|max)imum|trunc|changed?|modified|published|generated|saved|seen|occurred|effective|` +
		`start|begin(?:ning)?|end(?:ing)?|stop|elapsed|rel(?:ative)?|abs(?:olute)?|offset|trigger|interval|period|index|order|` +
		`sampl(?:ed?|ing)|frame|scan|event|record(?:ed|ing)?|measure(?:d|ment)|observ(?:ed|ation)|obs|read(?:ing)?|log(?:ged)?|` +
		`creat(?:ed|ion)|updated?|insert(?:ed)?|ingest(?:ed|ion)?|receive?d?|sent|arrival|acqui(?:red|sition)|captured?|collect(?:ed|ion)|` +
		`report(?:ed)?|valid|settlement|ref(?:erence)?|window|bucket|mean|average|value|frequency|voltage|current|power|angle`,
	`since|from|of|in|at|on|and|the|und|et|y|e|de|von|bis|и`,
}, "|") + `)$`)

// acronymEndPattern matches the boundary in "PMUTime".
var acronymEndPattern = regexp.MustCompile(`(\p{Lu})(\p{Lu}\p{Ll}{2})`)

// findUnknownWord returns the first word of text that may name a time zone, or "".
func findUnknownWord(text string) string {
	text = acronymEndPattern.ReplaceAllString(text, "$1 $2")
	for _, word := range nameWordPattern.FindAllString(text, -1) {
		if zonelessWordPattern.MatchString(word) {
			continue
		}
		for part := range strings.FieldsSeq(adjoinedWordPattern.ReplaceAllString(word, " ")) { // As in "eventtime".
			if !zonelessWordPattern.MatchString(part) {
				return part
			}
		}
	}
	return ""
}
