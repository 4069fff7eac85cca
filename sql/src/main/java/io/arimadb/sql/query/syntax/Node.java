package io.arimadb.sql.query.syntax;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A mutable node of DuckDB's syntax tree, in the form that {@code json_serialize_sql} gives it. */
public final class Node {
    private final JsonObject json;

    Node(JsonObject json) {
        this.json = json;
    }

    public static Node create() {
        return new Node(new JsonObject());
    }

    /** Returns whether this is an expression of {@code expressionClass}, such as {@code FUNCTION}. */
    public boolean hasClass(String expressionClass) {
        return getText("class").equals(expressionClass);
    }

    public boolean hasType(String type) {
        return getText("type").equals(type);
    }

    /** Returns the SQL operator of a comparison, or of a comparison with ANY row of a subquery. Otherwise it is empty. */
    public String getComparisonOperator() {
        return switch (getText(hasClass("SUBQUERY") ? "comparison_type" : "type")) {
            case "COMPARE_EQUAL" -> "=";
            case "COMPARE_NOTEQUAL" -> "<>";
            case "COMPARE_LESSTHAN" -> "<";
            case "COMPARE_LESSTHANOREQUALTO" -> "<=";
            case "COMPARE_GREATERTHAN" -> ">";
            case "COMPARE_GREATERTHANOREQUALTO" -> ">=";
            case "COMPARE_DISTINCT_FROM" -> "IS DISTINCT FROM";
            case "COMPARE_NOT_DISTINCT_FROM" -> "IS NOT DISTINCT FROM";
            default -> "";
        };
    }

    public boolean isQuery() {
        return json.has("cte_map");
    }

    public boolean isCallOf(String functionName) {
        return hasClass("FUNCTION") && getFunctionName().equals(functionName);
    }

    public String getFunctionName() {
        return getText("function_name");
    }

    public List<Node> getArguments() {
        return getNodes("arguments").stream()
                .map(argument -> argument.getNode("expression"))
                .toList();
    }

    /** Returns the text of this expression if it is a literal of {@code kind}, such as STRING or INTEGER. */
    public Optional<String> findLiteral(String kind) {
        return findNode("literal")
                .filter(literal -> literal.getText("kind").equals(kind))
                .map(literal -> literal.getText("text"));
    }

    /** Returns the empty string if the field is absent. */
    public String getText(String field) {
        return json.get(field) instanceof JsonPrimitive value ? value.getAsString() : "";
    }

    public boolean isTrue(String field) {
        return Boolean.parseBoolean(getText(field));
    }

    /** Returns whether the field is neither absent, null, an empty list nor an empty string. */
    public boolean hasValue(String field) {
        return findNode(field).isPresent()
                || !getElements(field).isEmpty()
                || !getText(field).isEmpty();
    }

    public Node getNode(String field) {
        return findNode(field).orElseThrow();
    }

    public Optional<Node> findNode(String field) {
        return json.get(field) instanceof JsonObject child ? Optional.of(new Node(child)) : Optional.empty();
    }

    public List<Node> getNodes(String field) {
        return getElements(field).stream()
                .map(element -> new Node(element.getAsJsonObject()))
                .toList();
    }

    int getElementCount(String field) {
        return getElements(field).size();
    }

    public List<String> getTexts(String field) {
        return getElements(field).stream().map(JsonElement::getAsString).toList();
    }

    /** Returns the direct children in all fields but {@code excludedFields}. */
    public List<Node> getChildren(String... excludedFields) {
        List<Node> children = new ArrayList<>();
        List<String> excluded = Arrays.asList(excludedFields);
        json.asMap().forEach((field, value) -> {
            if (!excluded.contains(field)) {
                collectNodes(value, children);
            }
        });
        return children;
    }

    /** Returns the nodes of this subtree that match {@code predicate}, children before their parents. */
    public List<Node> findAll(Predicate<Node> predicate) {
        List<Node> matches = new ArrayList<>();
        visitPostOrder(node -> {
            if (predicate.test(node)) {
                matches.add(node);
            }
        });
        return matches;
    }

    public boolean containsMatch(Predicate<Node> predicate) {
        return !findAll(predicate).isEmpty();
    }

    public void visitPostOrder(Consumer<Node> visitor) {
        for (Node child : getChildren()) {
            child.visitPostOrder(visitor);
        }
        visitor.accept(this);
    }

    /** Sets a field to null, a string, a boolean, a node or a list of those, and returns this node. */
    public Node setField(String field, @Nullable Object value) {
        json.add(field, toJson(value));
        return this;
    }

    /** Makes this node equal to {@code replacement}, but keeps its alias. */
    public void replaceWith(Node replacement) {
        String alias = getText("alias");
        JsonObject fields = replacement.json.deepCopy();
        json.asMap().clear();
        json.asMap().putAll(fields.asMap());
        setField("alias", alias);
    }

    public Node copyTree() {
        return new Node(json.deepCopy());
    }

    @Override
    public String toString() {
        return json.toString();
    }

    private List<JsonElement> getElements(String field) {
        return json.get(field) instanceof JsonArray array ? array.asList() : List.of();
    }

    private static void collectNodes(JsonElement value, List<Node> nodes) {
        if (value instanceof JsonObject object) {
            nodes.add(new Node(object));
        } else if (value instanceof JsonArray array) {
            array.forEach(element -> collectNodes(element, nodes));
        }
    }

    private static JsonElement toJson(@Nullable Object value) {
        return switch (value) {
            case null -> JsonNull.INSTANCE;
            case Node node -> node.json;
            case Boolean flag -> new JsonPrimitive(flag);
            case List<?> elements -> {
                JsonArray array = new JsonArray();
                elements.forEach(element -> array.add(toJson(element)));
                yield array;
            }
            default -> new JsonPrimitive((String) value);
        };
    }
}
