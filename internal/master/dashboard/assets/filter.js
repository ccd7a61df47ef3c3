const splitWords = (query) => query.toLowerCase().split(/\s+/).filter(Boolean);
const containsWord = (fields, word) => fields.some((field) => field.includes(word));
const normalizeFields = (fields) => fields.map((field) => (field ?? "").toLowerCase());

// Returns the records whose fields contain every word of query.
export function filterByText(query, records, listFields) {
  const words = splitWords(query);
  return records.filter((record) => words.every((word) => containsWord(normalizeFields(listFields(record)), word)));
}

// Is filterByText, except that a query or a word that is a whole field of any record matches only whole
// fields. So "rack-1" excludes "rack-10".
export function filterByName(query, records, listFields) {
  const fieldLists = records.map((record) => normalizeFields(listFields(record)));
  const names = new Set(fieldLists.flat().filter(Boolean));
  const wholeQuery = query.trim().toLowerCase();
  const words = names.has(wholeQuery) ? [wholeQuery] : splitWords(query);
  return records.filter((_, index) =>
    words.every((word) => (names.has(word) ? fieldLists[index].includes(word) : containsWord(fieldLists[index], word))));
}
